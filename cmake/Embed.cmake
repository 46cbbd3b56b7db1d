# A script that writes the files below `folder` into the C++ file `output`, as http::assets().
file(GLOB_RECURSE paths RELATIVE ${folder} ${folder}/*.html ${folder}/*.css ${folder}/*.js
     ${folder}/*.svg)
foreach(path IN LISTS paths)
  file(READ ${folder}/${path} bytes HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" bytes "${bytes}")
  string(APPEND entries "      {\"/${path}\", \"${bytes}\"sv},\n")
endforeach()
file(WRITE ${output} "#include \"http/assets.hpp\"

std::span<const comove::http::Asset> comove::http::assets() {
  using namespace std::string_view_literals;
  static constexpr Asset kAssets[] = {
${entries}  };
  return kAssets;
}
")
