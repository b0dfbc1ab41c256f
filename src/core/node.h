// One node's whole protocol, with no I/O, clock or hidden chance: events in, effects out.
#pragma once

#include <memory>
#include <string>

#include "core/port/disk.h"
#include "core/transport.h"

namespace emberline {

using Ticket = std::uint64_t;  // names a submission at its console, across restarts

struct Submission {
    Bytes payload;
    std::string retry_key;                                      // empty for none; never goes on air
    std::optional<Duration> expiry = std::chrono::seconds{30};  // nothing: it never expires
    bool urgent = false;
    std::vector<NodeId> targets;
    std::optional<LogIndex> if_quiet_since;  // applies only if no later entry named one of its targets
};

enum class CommandState : std::uint8_t {
    saving,     // not yet on the console's disk
    queued,     // on the console's disk only
    pending,    // stamped
    accepted,   // on a majority of voters, and in the order for good
    expired,    // no node will ever deliver it
    cancelled,  // likewise: an urgent command for its target overtook it
    in_doubt,   // this console's disk is too old to tell
};

struct CommandUpdate {
    Ticket ticket = 0;
    CommandState state = CommandState::saving;
    std::optional<Stamp> stamp;  // with the console's id, this names its entry in the log
};

enum class Refusal : std::uint8_t { not_a_console, invalid, queue_full, disk_failing, key_reused, halted };

struct SubmitResult {
    std::optional<Refusal> refusal;
    std::string reason;     // in words, if refused
    CommandUpdate command;  // otherwise; a retry gets its first submission's
};

struct Effects {
    std::optional<Send> send;
    std::optional<WriteBatch> write;
    std::vector<CommandUpdate> updates;
    // Entries that just joined the saved, gapless prefix. Read them with Node::entry().
    std::optional<IndexRange> delivered;
};

struct Entry {
    LogIndex index = 0;
    NodeId console{};
    Stamp stamp = 0;
    Bytes payload;
    LogHash hash = 0;
};

struct NodeStatus {
    LogIndex first_index = 1;
    LogIndex delivered = 0;
    ViewNumber view = 0;
    bool voter = false;
    bool source = false;
    bool halted = false;
    TransportStatus transport;
};

// The records that installation writes into a founder's empty data folder; none for other nodes.
[[nodiscard]] Records founding_records(const NodeConfig& config);

class Node {
public:
    // `seed` must differ in every boot: the boot's id and its nonces come from it.
    Node(NodeConfig config, Recovered recovered, const LogReader& log, Seed seed, Instant now,
         const TransportFactory& transport = make_transport);
    ~Node();
    Node(const Node&) = delete;
    Node& operator=(const Node&) = delete;

    SubmitResult submit(Instant now, Submission submission);
    void on_frame(Instant now, const Reception& reception);
    void on_noise(Instant now, Noise noise);
    void on_send_skipped(Instant now);
    void on_timer(Instant now);
    // Releases the frames, acceptances and deliveries that waited for this write.
    void on_durable(Instant now, WriteId write);
    void on_write_failed(Instant now, WriteId write, std::string cause);

    // Call these after every event.
    [[nodiscard]] Effects take_effects();
    [[nodiscard]] std::optional<Instant> next_deadline() const;
    [[nodiscard]] RadioSettings radio_settings() const;

    // A delivered entry. If the disk has lost it, nothing, and the node starts to refill it.
    [[nodiscard]] std::optional<Entry> entry(LogIndex index);
    [[nodiscard]] NodeStatus status(Instant now) const;

private:
    class Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace emberline
