#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>

#include "bundle/data_folder.h"
#include "core/clock/pace.h"
#include "core/node.h"
#include "core/service/read/cursor.h"
#include "daemon/host/link_port.h"
#include "daemon/host/pause_clock.h"
#include "daemon/host/proof_checker.h"
#include "daemon/host/submit_times.h"
#include "daemon/host/threaded_planning.h"
#include "daemon/http/boot_clock.h"
#include "modem/radio_port.h"

namespace emberline {

// Counted since this boot.
struct HostCounters {
    std::array<std::uint64_t, purpose_names.size()> frames_sent{};
    std::uint64_t frames_dropped = 0;  // of those, by a real radio's port
    std::uint64_t writes = 0;
    std::uint64_t writes_failed = 0;
    std::chrono::duration<double> write_time{};
    LinkCounters links;
};

// Told of changes from inside the radio port's calls, so `now` is fresh.
class NodeObserver {
public:
    virtual ~NodeObserver() = default;
    virtual void on_update(const CommandUpdate& update) = 0;
    virtual void on_log_changed(Instant now) = 0;  // it grew, a write has ended, or an entry is judged
};

// Runs a Node on a real radio and disk. Writes go to a thread of their own; all else is on the loop's.
class NodeHost final : private RadioClient {
public:
    // It installs the folder before its first write, if that is still to do.
    NodeHost(boost::asio::io_context& loop, DataFolder& folder, RadioPort& radio, Seed seed,
             LinkPort* links = nullptr);
    ~NodeHost() override;  // waits for the write under way
    NodeHost(const NodeHost&) = delete;
    NodeHost& operator=(const NodeHost&) = delete;

    void start(NodeObserver& observer);
    // Runs `task` with a fresh reading of the clock, then carries out the node's effects.
    void soon(std::function<void(Node&, Instant)> task);
    // Only from such a task. `given` adds to the submission's own wait. One with no start has run out.
    // A prompt one was given just before it was read.
    SubmitResult submit(Instant now, Submission submission, const Given& given, bool is_prompt);
    // Calls `then` once the write is durable, or with false as soon as the disk fails.
    void once_saved(WriteId write, std::function<void(bool is_saved)> then);

    [[nodiscard]] boost::asio::io_context& loop() const { return loop_; }
    [[nodiscard]] const Node& node() const { return node_; }
    [[nodiscard]] const NodeConfig& config() const { return config_; }
    [[nodiscard]] Pace pace() const { return Pace{config_.radio}; }
    [[nodiscard]] Instant booted() const { return booted_; }
    [[nodiscard]] LogIndex delivered() const { return delivered_; }
    [[nodiscard]] bool is_disk_failing() const { return disk_failing_; }
    // If one of these four finds that the disk has lost an entry, the node refills it.
    [[nodiscard]] service::Reading read(Instant now, LogIndex index, const service::Interest& interest = {});
    [[nodiscard]] std::optional<Entry> unchecked_entry(LogIndex index);
    [[nodiscard]] std::optional<Cursor> cursor_at(LogIndex index);
    [[nodiscard]] bool continues(LogPosition position) { return node_.continues(position); }
    [[nodiscard]] EntrySearch::Progress advance(EntrySearch& search);
    [[nodiscard]] UnitStatus unit(Instant now, NodeId id);  // only from a task
    [[nodiscard]] ProofChecker& checker() { return checker_; }
    // These are the node's own, and what only its host knows.
    [[nodiscard]] Freshness freshness(Instant now, const Entry& entry) const;
    [[nodiscard]] std::optional<CommandReport> command(Ticket ticket) const;
    [[nodiscard]] std::vector<CommandReport> commands(std::size_t count_max) const;
    [[nodiscard]] NodeStatus status(Instant now) const;
    [[nodiscard]] std::optional<UnbrokenTime> unbroken_time(Instant now) const;
    // On the machine's clock. A simulated medium may make it longer.
    [[nodiscard]] std::chrono::duration<double> stamp_length() const;
    [[nodiscard]] std::chrono::duration<double> on_machine_clock(Duration real) const;
    [[nodiscard]] HostCounters counters() const;

private:
    void on_frame(Instant now, const Reception& reception) override;
    void on_noise(Instant now, Noise noise) override;
    void on_send_skipped(Instant now) override;
    void on_timer(Instant now) override;
    [[nodiscard]] std::optional<Instant> next_deadline() const override { return node_.next_deadline(); }
    [[nodiscard]] RadioSettings radio_settings() const override { return node_.radio_settings(); }
    [[nodiscard]] MeshKeys mesh_keys() const override { return node_.mesh_keys(); }
    [[nodiscard]] std::uint64_t frames_opened() const override {
        return node_.status(radio_.now()).transport.frames_received;
    }

    // Every event reaches the node through this.
    void handle(Instant now, const auto& event);
    void apply_effects(Instant now);
    void start_write(WriteBatch batch);
    void finish_write(Instant now, WriteId write, const std::optional<std::string>& failure);

    boost::asio::io_context& loop_;
    NodeConfig config_;
    DataFolder& folder_;
    Store& store_ = folder_.store;
    RadioPort& radio_;
    LinkPort* links_;  // null without IP links
    ThreadedPlanning planning_;
    Node node_;
    NodeObserver* observer_ = nullptr;
    LogIndex delivered_;
    Instant booted_ = radio_.now();
    SubmitTimes submit_times_;
    mutable PauseClock pause_clock_;  // StatusLog reads the status every few seconds
    bool disk_failing_ = false;
    bool will_judge_on_ = false;
    std::vector<std::pair<WriteId, std::function<void(bool)>>> awaiting_writes_;
    HostCounters counters_;
    ProofChecker checker_{loop_};
    boost::asio::thread_pool disk_thread_{1};
};

}  // namespace emberline
