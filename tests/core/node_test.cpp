#include "core/node.h"

#include <gmock/gmock.h>

#include "core/service/proof/authority.h"
#include "core/service/read/transfer.h"
#include "core/support/console_rig.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Duration grid_period = 7ms;

// Enough for a mesh of one: it admits every command at once, and has nobody to send to.
class LoneTransport final : public Transport {
public:
    explicit LoneTransport(const TransportContext& context) : order_(context.order) {}

    void on_frame(Instant /*now*/, const Reception& /*reception*/) override {}
    void on_noise(Instant /*now*/, Noise /*noise*/) override {}
    void on_send_skipped(Instant /*now*/) override {}
    void on_change(Instant now) override {
        while (order_.can_stamp()) {
            order_.stamp_one(now);
        }
    }
    std::optional<Send> on_timer(Instant /*now*/) override { return std::nullopt; }
    [[nodiscard]] std::optional<Instant> next_deadline() const override { return std::nullopt; }
    [[nodiscard]] RadioSettings radio_settings() const override {
        return {.grid = WakeGrid{Instant{700h}, grid_period}};
    }
    [[nodiscard]] Stamp mesh_time(Instant now) const override { return now.time_since_epoch() / stamp_tick; }
    [[nodiscard]] TransportStatus status(Instant /*now*/) const override { return {}; }

private:
    OrderFeed& order_;
};

class LoneConsole : public testing::Test {
protected:
    void SetUp() override {
        disk.records = founding_records(config);
        boot();
    }

    void boot() {
        node.emplace(config, Recovered{disk.records}, disk, Seed{++boots}, now,
                     [&](const TransportContext& context) {
                         log = &context.log;
                         hellos = &context.hellos;
                         return std::make_unique<LoneTransport>(context);
                     });
        run_for(30s);
    }

    void run_for(Duration time) {
        const Instant end = now + time;
        for (write(); node->next_deadline().value_or(Instant::max()) <= end; write()) {
            now = std::max(now, node->next_deadline().value());
            node->on_timer(now);
        }
        now = end;
    }

    void write() {
        while (const std::optional<WriteBatch> batch = node->take_effects().write) {
            ++writes;
            if (disk_full) {
                node->on_write_failed(now, batch->id, "no space left");
            } else {
                disk.save(*batch);
                node->on_durable(now, batch->id);
            }
        }
    }

    CommandState state(Ticket ticket) { return node->command(ticket).value().progress.state; }

    NodeConfig config{
        .id = NodeId{1},
        .role = Role::console,
        .mesh = MeshId{1},
        .credentials = CredentialIssuer{{}, {{NodeId{1}, Role::console}}}.credentials_for(NodeId{1}),
        .founders = {{NodeId{1}, BootId{9}}}};
    MemoryDisk disk;
    bool disk_full = false;
    int writes = 0;
    std::uint64_t boots = 0;
    Instant now;
    LogFeed* log = nullptr;
    HelloFeed* hellos = nullptr;
    std::optional<Node> node;
};

TEST_F(LoneConsole, AHundredCommandsShareTheSyncsOfOne) {
    writes = 0;
    node->submit(now, lasting("alone"));
    run_for(1s);
    const int writes_for_one = std::exchange(writes, 0);
    for (int count = 0; count < 100; ++count) {
        node->submit(now, lasting("together"));
    }
    run_for(1s);
    EXPECT_EQ(node->status(now).delivered, 101U);
    EXPECT_EQ(writes, writes_for_one);
    EXPECT_FALSE(node->status(now).cut_off);
}

TEST_F(LoneConsole, AFailingDiskIsRetriedEverMoreSlowlyAndAcceptsNothing) {
    disk_full = true;
    writes = 0;
    const Ticket ticket = node->submit(now, lasting("close gate 7")).command.ticket;
    run_for(60s);
    EXPECT_THAT(writes, testing::AllOf(testing::Gt(20), testing::Lt(40)));
    EXPECT_EQ(state(ticket), CommandState::saving);
    EXPECT_EQ(node->status(now).pause.value().lasted, 60s);
    EXPECT_THAT(node->submit(now, lasting("refused")).reason, HasSubstr("no space left"));

    disk_full = false;
    run_for(30s);
    EXPECT_EQ(state(ticket), CommandState::accepted);
    EXPECT_EQ(node->status(now).delivered, 1U);
}

TEST_F(LoneConsole, AWriteThatNeverEndsShowsInItsStatus) {
    node->submit(now, lasting("close gate 7"));
    ASSERT_TRUE(node->take_effects().write);
    EXPECT_THAT(node->status(now + 20s).summary, HasSubstr("Paused for 20 s. The disk has not finished"));
    EXPECT_TRUE(node->status(now + 20s).disk_failing);
}

TEST_F(LoneConsole, AConsolesOwnTimersFallOnTheRadiosGrid) {
    node->submit(now, lasting("close", {config.id}));
    write();
    const Instant deadline = node->next_deadline().value();
    EXPECT_GT(deadline, now);
    EXPECT_EQ(deadline.time_since_epoch() % grid_period, 0ms);
}

TEST_F(LoneConsole, AForkHaltsItWithAnAlarmThatOutlivesARestart) {
    node->submit(now, lasting("close gate 7"));
    run_for(1s);
    ASSERT_EQ(log->hear_tip(NodeId{4}, {.index = 1, .hash = 0}), Match::different);
    log->halt_for(NodeId{4}, 1);
    run_for(1s);
    boot();
    EXPECT_TRUE(node->status(now).halted);
    EXPECT_THAT(node->status(now).alarms,
                testing::Contains(HasSubstr("node 4's differ at or before entry 1")));
    EXPECT_EQ(node->submit(now, lasting("open gate 7")).refusal, Refusal::halted);
}

Bytes untrusted_rider() {
    BitWriter rider;
    rider.flag(false);
    rider.number(0);
    rider.number(0);
    rider.number(0);
    return std::move(rider).take();
}

TEST_F(LoneConsole, AConsoleOffersItsTimeToANeighbourThatTrustsNoneUnlessTwoOthersDo) {
    for (int second = 0; second < 120; ++second) {  // its first census needs hellos too
        node->submit(now, lasting("so that it has no reason to probe"));
        run_for(1s);
    }
    const Stamp time = now.time_since_epoch() / stamp_tick;
    hellos->hear_rider(now, time, NodeId{2}, BootId{2}, untrusted_rider());
    const Bytes offer = hellos->rider(now, time);
    hellos->hear_rider(now, time, NodeId{2}, BootId{2}, untrusted_rider());
    for (const int other : {3, 4}) {
        EXPECT_LE(hellos->hello_due().value(), now + 600ms);
        hellos->hear_rider(now, time, static_cast<NodeId>(other), BootId{3}, offer);
    }
    EXPECT_GT(hellos->hello_due().value(), now + 600ms);
}

TEST_F(LoneConsole, ARecordedHelloGivesALaterBootNoTrustedTime) {
    node->submit(now, lasting("close gate 7"));
    run_for(1s);
    const Stamp time = now.time_since_epoch() / stamp_tick;
    hellos->hear_rider(now, time, NodeId{2}, BootId{2}, untrusted_rider());
    const Bytes recorded = hellos->rider(now, time);
    ASSERT_TRUE(BitReader{recorded}.flag());
    config.founders = {{NodeId{5}, BootId{9}}};  // so that no view names the next boot
    disk = {};
    boot();
    hellos->hear_rider(now, time, NodeId{3}, BootId{3}, recorded);
    constexpr unsigned flag_and_name = 33;
    const Bytes own = hellos->rider(now, time);
    EXPECT_NE(BitReader{own}.bits(flag_and_name), BitReader{recorded}.bits(flag_and_name));
    EXPECT_EQ(node->status(now).mesh_time, std::nullopt);
}

TEST_F(LoneConsole, AFounderOfASuccessorSaysThatItLacksTheLog) {
    config.inheritance = {.entries = 3, .hash = 7};
    disk = {};
    disk.records = founding_records(config);
    boot();
    const PauseReport pause = node->status(now).pause.value();
    EXPECT_THAT(pause.reason, testing::AllOf(HasSubstr("log import"), testing::Not(HasSubstr("provision"))));
    EXPECT_TRUE(pause.waiting_for.empty());
}

TEST_F(LoneConsole, ASuccessorGoesOnFromTheLogThatItInherits) {
    node->submit(now, lasting("old"));
    run_for(1s);
    const Entry old = node->entry(1).value();
    LogChain chain{config.mesh, MeshId{2}};
    chain.add(old);
    config.mesh = MeshId{2};
    config.inheritance = chain.inheritance();
    disk = {};
    disk.records = founding_records(config);
    LogImport import{config, {disk.records}, disk, MeshId{1}};
    WriteBatch batch;
    import.add(old, batch);
    import.finish(batch);
    disk.save(batch);

    boot();
    node->submit(now, lasting("new"));
    run_for(1s);
    EXPECT_EQ(node->entry(1).value().payload, bytes_of("old"));
    EXPECT_EQ(node->freshness(now, node->entry(1).value()).age, std::nullopt);
    EXPECT_EQ(node->entry(2).value().payload, bytes_of("new"));
}

}  // namespace
}  // namespace emberline
