comove_library(roles PUBLIC comove::cluster PRIVATE comove::correlator comove::gateway comove::judge
  comove::objects comove::publisher comove::relay comove::searcher)
