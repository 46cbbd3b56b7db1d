// fmt 9 leaves its formatter a template, which every file that logs would compile again, at about
// three seconds each. The build includes this header everywhere, so that only one file does.
#pragma once

#include <fmt/format.h>

extern template void fmt::detail::vformat_to<char>(fmt::detail::buffer<char>&, fmt::string_view,
                                                   fmt::format_args, fmt::detail::locale_ref);
