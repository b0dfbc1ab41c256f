// Writes a run's record. The simulator and the process cluster tell it what their clients saw.
#pragma once

#include <filesystem>
#include <memory>

#include "core/transport/transport.h"
#include "record/report.h"
#include "scenario/scenario.h"

namespace emberline {

[[nodiscard]] Digest digest_of(ByteView payload);

// One entry handed to a node's application.
struct Delivery {
    TrueTime at{};
    NodeId node{};
    std::uint32_t boot = 1;  // counts that node's starts
    LogIndex index = 0;
    NodeId console{};  // with the stamp, this names the command
    Stamp stamp = 0;
    Digest digest = 0;  // of the bytes that this node handed over
    bool has_admin_mark = false;
};

// One transmission.
struct FrameRecord {
    TrueTime at{};  // its start
    NodeId node{};
    std::size_t bytes = 0;
    Purpose purpose = Purpose::data;
    std::span<const NodeId> received_by;  // needed only with RecordOptions::frames
    // Its fate at the nodes within reach, as the medium counts it.
    std::uint32_t arrived = 0;
    std::uint32_t collided = 0;
    std::uint32_t lost = 0;
    std::uint32_t unheard = 0;
};

struct RecordOptions {
    std::filesystem::path folder;  // empty: write nothing, only judge
    bool frames = false;           // also write frames.csv
    bool deliveries = true;        // write deliveries.csv, without which the record cannot be checked again
};

// `command` is a place in Scenario::commands. Events may come in any order, except that each node's
// deliveries come in time order. Not thread-safe.
class Recorder {
public:
    // Refuses, with InputError, to overwrite files that are not an earlier record's. `scenario` is copied.
    Recorder(const Scenario& scenario, RecordOptions options);
    ~Recorder();
    Recorder(const Recorder&) = delete;
    Recorder& operator=(const Recorder&) = delete;

    // The command, with command_payload()'s bytes, was offered to a console that was up and not paused.
    void submitted(std::size_t command);
    void refused(std::size_t command);
    // Its console gave it this stamp; again if it restamps. Optional, but it tells equal payloads apart.
    void stamped(std::size_t command, TrueTime at, Stamp stamp);
    // Its client heard "accepted".
    void accepted(std::size_t command, TrueTime at, std::optional<Stamp> stamp);
    // Its client heard that every target was done.
    void confirmed(std::size_t command, TrueTime at);
    // It heard that it is superseded at some, and that the others were done.
    void superseded(std::size_t command);
    void delivered(const Delivery& delivery);
    void transmitted(const FrameRecord& frame);
    void sent_by_link(std::size_t bytes);

    // Ends the run: writes the record and report.json, and judges.
    RunReport finish();

private:
    struct State;
    std::unique_ptr<State> state_;
};

// Judges the record in `folder` from its files alone.
[[nodiscard]] RunReport check_record(const std::filesystem::path& folder);

}  // namespace emberline
