comove_library(system PUBLIC comove::cluster Boost::headers OpenSSL::SSL Threads::Threads)
