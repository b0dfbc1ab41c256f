#pragma once

#include <memory>

#include "core/replica/order/witness.h"

namespace emberline::order_test {

struct QueuedCommand {
    Serial serial = 0;
    BootId submitted_in{};
    std::optional<CommandId> id;
};

// What a host keeps beside ordering's records. It is saved whole with every write batch.
struct HostState {
    std::vector<std::optional<Serial>> log;
    std::vector<QueuedCommand> queue;
    std::optional<CommandId> last_accepted;
};

struct Disk {
    Records records;
    HostState state;
};

// All that a node could tell its neighbours at one moment.
struct Packet {
    NodeId sender{};
    ViewNumber view = 0;
    Watermarks watermarks;
    std::vector<std::shared_ptr<const Message>> messages;
    std::shared_ptr<const std::vector<Notice>> notices;
    std::uint64_t digest = 0;
    std::shared_ptr<const Bytes> checkpoint;
    std::shared_ptr<const Bytes> brief_checkpoint;
    std::shared_ptr<const std::vector<std::optional<Serial>>> log;
};

// The chance that each part of a packet is taken in.
struct Uptake {
    double watermarks = 1;
    double messages = 1;
    double notices = 1;
    double checkpoint = 0.2;
    double entries = 1;
    std::optional<SourceIndex> lost_source_index;  // none of its messages arrive
    std::optional<VoterIndex> lost_voter_index;    // none of its watermarks do
    bool votes = true;
    bool commit_points = true;
};

// One boot of one node: a real Order, with the least log, queue and transport that it needs.
class Host final : OrderLog, OrderQueue {
public:
    Host(NodeConfig config, Disk& disk, Witness& witness, Random& random, Instant now);

    Serial submit();
    void hear(Instant now, const Packet& packet, const Uptake& uptake);
    // Runs timers, stamps what waits, and starts a write.
    void work(Instant now, Stamp mesh_time);
    void finish_write(Instant now, Duration sync_time = {});
    [[nodiscard]] Packet packet();

    [[nodiscard]] Order& order() { return order_; }
    [[nodiscard]] const GossipStore& gossip_store() const { return gossip_store_; }
    [[nodiscard]] const HostState& state() const { return state_; }
    [[nodiscard]] bool is_whole() const override { return gaps_ == 0; }

    // The witness compares the logs of one mesh. This tells those of two meshes apart.
    LogHash tip_hash = 0;

private:
    struct Write {
        WriteBatch batch;
        HostState state;
        Instant started;
    };

    void append(NodeId console, const Message& message) override;
    void jump_to(LogPosition position) override;
    [[nodiscard]] LogPosition tip() const override { return {state_.log.size(), tip_hash}; }
    [[nodiscard]] std::optional<LogIndex> first_missing() const override;
    [[nodiscard]] Stamp stamp_before(LogIndex /*index*/) override { return 0; }
    void rebuild(std::span<const SkippedMessage> messages) override;
    void on_admitted(Instant now, std::optional<CommandId> last) override;
    [[nodiscard]] std::size_t queued() const override { return state_.queue.size() - stamped_; }
    [[nodiscard]] bool has_urgent() const override { return false; }
    [[nodiscard]] bool has_next() const override { return admitted_ && stamped_ < state_.queue.size(); }
    [[nodiscard]] std::optional<Draft> stamp_next(Instant now, CommandId id, StampingRoom room) override;
    void on_accepted(Instant now, Stamp through) override;
    void on_clock(Stamp /*clock*/, Stamp /*stable*/) override {}
    void on_dropped(Instant now) override;

    void accept_first(std::size_t count);
    void hear_live(const Packet& packet, const Uptake& uptake);
    void refill(const Packet& packet, double chance);
    void carry(std::shared_ptr<const Message> message);
    void follow_order();
    void touch() { writes_.put("host", {}); }

    NodeConfig config_;
    Disk& disk_;
    Witness& witness_;
    Random& random_;
    BootId boot_;
    HostState state_;
    std::size_t gaps_;
    bool admitted_ = false;
    std::size_t stamped_ = 0;
    Stamp mesh_time_ = 0;  // at the last work()
    WriteQueue writes_;
    std::optional<Write> write_;
    GossipStore gossip_store_;
    Order order_;
    ViewNumber view_;
    Packet packet_;
};

}  // namespace emberline::order_test
