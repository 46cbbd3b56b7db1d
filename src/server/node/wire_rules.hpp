// What each call to a node's port needs. Whatever is not listed is for nodes alone.
#pragma once

#include "users/rights.hpp"
#include "wire/frame.hpp"

namespace comove {

struct Need {
  users::Action action = users::Action::kActAsNode;
  users::Thing thing;
};

users::Action need_of(wire::Hello::Purpose purpose);
bool may_call(const users::Caller& caller, wire::Hello::Purpose purpose);

/// Of a message after the Hello.
Need need_of(const wire::Message& message);

}  // namespace comove
