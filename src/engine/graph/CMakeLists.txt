comove_library(graph PUBLIC comove::base hwy::hwy)
