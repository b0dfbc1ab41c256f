#pragma once

#include "core/service/console/command.h"
#include "radio/medium.h"
#include "record/recorder.h"

namespace emberline {

// What clients and the air saw in a simulation. A `label` is the caller's name for a submission: for one
// from a script, its place in Scenario::commands.
class SimulationObserver {
public:
    virtual ~SimulationObserver() = default;
    virtual void on_submitted(std::size_t /*label*/, const SubmitResult& /*result*/) {}
    // Its state or stamp changed.
    virtual void on_progress(std::size_t /*label*/, TrueTime /*at*/, const CommandUpdate& /*update*/) {}
    // Every target is done.
    virtual void on_confirmed(std::size_t /*label*/, TrueTime /*at*/) {}
    // It is superseded at some, and the others are done.
    virtual void on_superseded(std::size_t /*label*/) {}
    virtual void on_delivered(Station /*station*/, const Delivery& /*delivery*/, const Entry& /*entry*/) {}
    virtual void on_transmitted(const AirRecord& /*record*/) {}
    // Over an IP link, with those of TLS, TCP and IP.
    virtual void on_link_bytes(TrueTime /*at*/, std::size_t /*bytes*/) {}
};

}  // namespace emberline
