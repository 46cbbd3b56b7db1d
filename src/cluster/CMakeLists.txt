comove_library(cluster PUBLIC comove::runtime)
