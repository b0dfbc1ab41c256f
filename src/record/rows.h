// The rows of a run's record, as the judge reads them from a live run or from files.
#pragma once

#include <functional>
#include <limits>

#include "core/transport/transport.h"
#include "scenario/scenario.h"

namespace emberline {

using Digest = std::uint64_t;
using CommandNumber = std::uint64_t;            // a place in Scenario::commands, counted from 1
inline constexpr CommandNumber no_command = 0;  // in a delivery: nobody submitted this
// In a delivery: an entry with an order's mark, which a console makes for the mesh itself.
inline constexpr CommandNumber mesh_entry = std::numeric_limits<CommandNumber>::max();
inline constexpr std::string_view mesh_entry_name = "mesh";

struct CommandRow {
    CommandNumber id = no_command;
    NodeId console{};
    Digest digest = 0;
    TrueTime submitted{};
    std::optional<TrueTime> accepted;
    std::optional<TrueTime> stamped;  // first
    bool refused = false;
    std::optional<TrueTime> confirmed;
    bool superseded = false;  // at some target, and every other is done
};

struct DeliveryRow {
    TrueTime at{};
    NodeId node{};
    std::uint32_t boot = 1;
    LogIndex index = 0;
    CommandNumber command = no_command;
    Digest digest = 0;
};

// Transmissions, and their fates at the nodes within reach.
struct AirTally {
    std::uint64_t frames = 0;
    std::uint64_t bytes = 0;  // without the radio's own
    std::uint64_t arrived = 0;
    std::uint64_t collided = 0;
    std::uint64_t lost = 0;
    std::uint64_t unheard = 0;

    AirTally& operator+=(const AirTally& more) {
        frames += more.frames;
        bytes += more.bytes;
        arrived += more.arrived;
        collided += more.collided;
        lost += more.lost;
        unheard += more.unheard;
        return *this;
    }
    [[nodiscard]] double full_frames() const {  // their time on air, in full frames
        return static_cast<double>(bytes + frames * frame_overhead_bytes) /
               static_cast<double>(frame_bytes_max + frame_overhead_bytes);
    }
};

// The transmissions of one purpose that started at `at`, or from then until the next row's time.
struct AirRow {
    TrueTime at{};
    Purpose purpose = Purpose::data;
    AirTally tally;
};

// Plays a table's rows in order, each time it is called, so that no reader has to keep them all.
template <typename Row>
using Rows = std::function<void(const std::function<void(const Row&)>&)>;

struct Record {
    const Scenario& scenario;
    std::span<const CommandRow> commands;  // sorted by id
    Rows<DeliveryRow> deliveries;
    Rows<AirRow> air;

    // As the scenario offered it; null if it did not.
    [[nodiscard]] const OfferedCommand* offer_of(const CommandRow& row) const {
        return row.id <= scenario.commands.size() ? &scenario.commands[row.id - 1] : nullptr;
    }
};

}  // namespace emberline
