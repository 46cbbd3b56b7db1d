comove_library(history PUBLIC comove::correlation comove::publisher PRIVATE comove::files)
