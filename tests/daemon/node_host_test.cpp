// A freeze can fall between any two readings of a clock. Here each falls just after the radio port's.
#include "daemon/host/node_host.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

class FrozenPort final : public RadioPort {
public:
    explicit FrozenPort(int slowdown) : slowdown_(slowdown) {}

    void attach(RadioClient& /*client*/) override {}
    [[nodiscard]] Instant now() const override {
        return Instant{std::chrono::floor<Duration>(read_at.time_since_epoch() / slowdown_)};
    }
    [[nodiscard]] RadioTiming timing() const override { return {.slowdown = slowdown_}; }
    [[nodiscard]] double speed_max() const override { return 1.0 / slowdown_; }
    [[nodiscard]] bool has_machine_clock() const override { return true; }
    [[nodiscard]] bool working() const override { return true; }
    void transmit(const Send& /*send*/) override {}
    void soon(Task task) override { task(now()); }
    void write_started() override {}
    void write_finished(Task /*report*/) override {}

    WallTime read_at = WallClock::now() - 20s;

private:
    int slowdown_;
};

class Unobserved final : public NodeObserver {
    void on_update(const CommandUpdate& /*update*/) override {}
    void on_log_changed(Instant /*now*/) override {}
};

class HostOfARealRadio : public testing::TestWithParam<int> {
protected:
    static std::filesystem::path with_bundle(const std::filesystem::path& folder) {
        write_bundle(folder, {.config = {.id = NodeId{1},
                                         .role = Role::console,
                                         .mesh = MeshId{1},
                                         .credentials = {.authority = {1}},
                                         .founders = {{NodeId{2}, BootId{2}}},
                                         .nodes_at_founding = 2},
                              .api_token = std::string(32, 'a')});
        return folder;
    }

    void SetUp() override { host.start(observer); }

    Ticket give(const Given& given) {
        Ticket ticket = 0;
        host.soon([&](Node&, Instant now) {
            const Submission open{.payload = {'o'}, .expiry = std::nullopt, .targets = {NodeId{2}}};
            ticket = host.submit(now, open, given, true).command.ticket;
        });
        return ticket;
    }

    // Lets the node thaw, and holds the command's span against the truth.
    void expect_span(Ticket ticket, const Given& given) {
        port.read_at = WallClock::now();
        host.soon([](Node&, Instant) {});
        const CommandReport report = host.command(ticket).value();
        const WallTime taken{report.submitted.value().time_since_epoch() * GetParam()};
        EXPECT_LT(abs(taken - report.submission.waited - given.start.value()), 1ms);
        EXPECT_LT(abs(taken - report.submission.least_wait - given.end), 1ms);
    }

    ScratchFolder scratch;
    boost::asio::io_context loop;
    DataFolder folder{with_bundle(scratch / "bundle"), scratch / "data"};
    FrozenPort port{GetParam()};
    Unobserved observer;
    NodeHost host{loop, folder, port, Seed{1}};
};

TEST_P(HostOfARealRadio, AFreezeWhileItTakesACommandLeavesItsDate) {
    const Given given{port.read_at - 1s, port.read_at - 1s};
    expect_span(give(given), given);
}

TEST_P(HostOfARealRadio, ACommandThatCameInAFreezeIsNoOlderThanItIs) {
    const Given given{port.read_at, port.read_at + 15s};
    port.read_at = WallClock::now();
    expect_span(give(given), given);
}

INSTANTIATE_TEST_SUITE_P(Slowdowns, HostOfARealRadio, testing::Values(1, 32));

}  // namespace
}  // namespace emberline
