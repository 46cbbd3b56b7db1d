#pragma once

#include "base/error.hpp"
#include "comove/catalog.pb.h"
#include "wire/frame.hpp"

namespace comove::wire {

inline Frame encode(const CatalogMessage& inner) {
  Message message;
  message.set_catalog(inner.SerializeAsString());
  return encode(message);
}

/// Throws Error for any other message.
inline CatalogMessage catalog_message(const Message& message) {
  CatalogMessage inner;
  if (!message.has_catalog() || !inner.ParseFromString(message.catalog())) {
    throw Error("only messages about the catalog are expected here");
  }
  return inner;
}

}  // namespace comove::wire
