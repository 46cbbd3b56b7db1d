// The standard farm alone. The programs under experiments/ add other designs.
#include "design.hpp"

int main(int argc, char** argv) { return comove::bench::compare_designs(argc, argv, {}); }
