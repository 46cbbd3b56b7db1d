#include "files/bytes/other_formats.hpp"

#include <algorithm>
#include <array>

namespace comove {
namespace {

using namespace std::string_view_literals;

struct Signature {
  std::string_view bytes;
  std::string_view advice;
};

constexpr auto kCapture = "is a capture of packets, which is not read; decode its quotes to CSV"sv;
constexpr std::array kSignatures{
    Signature{"PAR1", "is Parquet, which is read only as a whole file and not as a stream"},
    Signature{"ARROW1", "is Arrow; export it as CSV, or give its DataFrame to the Python client"},
    Signature{"\x89HDF", "is HDF5; export it as CSV, or give its DataFrame to the Python client"},
    Signature{"Obj\1", "is Avro; export it as CSV or JSON lines"},
    Signature{"SQLite format 3", "is an SQLite database; export its table as CSV"},
    Signature{"\xD0\xCF\x11\xE0", "is an Excel workbook; save it as CSV"},
    Signature{"DBN\1", "is Databento's DBN; convert it with `dbn --csv --map-symbols`"},
    Signature{"DBN\2", "is Databento's DBN; convert it with `dbn --csv --map-symbols`"},
    Signature{"DBN\3", "is Databento's DBN; convert it with `dbn --csv --map-symbols`"},
    Signature{"\xD4\xC3\xB2\xA1", kCapture},
    Signature{"\x4D\x3C\xB2\xA1", kCapture},
    Signature{"\n\r\r\n", kCapture},
    // Its first message is a system event of 12 bytes, for no stock.
    Signature{"\0\x0CS\0\0"sv,
              "is Nasdaq ITCH, which is not read; build the top of its book as CSV"},
};

}  // namespace

std::string_view other_format(std::string_view start) {
  for (const auto& [bytes, advice] : kSignatures) {
    if (start.starts_with(bytes)) return advice;
  }
  start = start.substr(std::min(start.find_first_not_of(" \t\r\n"), start.size()), 1024);
  if (start.find("8=FIX.") != start.npos || start.find("8=FIXT.") != start.npos) {
    return "is a log of FIX messages, which is not read; write its quotes as CSV or JSON lines";
  }
  if (start.starts_with('<') && start.find_first_of("\"?!") <= 3) return "is XML; export it as CSV";
  const std::size_t inner = start.find_first_not_of("{[ \t\r\n");
  if (inner == 0 || inner == start.npos) return {};
  const bool is_json = start[inner] == '"' || (start[inner] >= '0' && start[inner] <= '9');
  if (!is_json) return {};
  return start.substr(0, inner).find('{') == start.npos
             ? "is a JSON list of values with no names; make each quote an object, as with `jq`"
             : "is one JSON document; give each quote a line, as `jq -c '.[]'` does";
}

}  // namespace comove
