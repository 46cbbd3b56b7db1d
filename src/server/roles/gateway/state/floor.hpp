// A line's floor: how far its stored quotes reach, and whether its cursor stands for the last of
// them. Unlike the line's own time it follows every stored quote, and no heartbeat.
#pragma once

#include "comove/record.pb.h"
#include "roles/gateway/state/quote_batch.hpp"

namespace comove {

/// The floor with which a run begins. If twins come back, and no other run has stored a quote
/// meanwhile, it still tells what came before them.
wire::Floor floor_for(const wire::RunRecord& run, wire::Floor floor);
/// The kind of prices that a batch gives to a line which has none yet. Throws Error if the line has
/// had the other kind.
wire::PriceKind new_price_kind(const wire::LineState& line, const wire::Batch& batch);
/// Gives a line the floors of the run that begins.
void set_floors(wire::LineState& line, const wire::RunRecord& record);

/// Notes one stored batch.
void raise_floor(wire::LineState& line, const wire::QuotesRecord& record, const QuoteBatch& quotes);

/// It is estimated if no run of the line has begun since format 5.
wire::Floor floor_in(const wire::LineState& line);

}  // namespace comove
