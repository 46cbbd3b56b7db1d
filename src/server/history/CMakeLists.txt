comove_library(history PUBLIC comove::view comove::publisher PRIVATE comove::files)
