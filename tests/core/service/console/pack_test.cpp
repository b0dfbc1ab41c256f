#include <gmock/gmock.h>

#include "core/entry/command_pack.h"
#include "core/support/console_rig.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr NodeId gate{7};
constexpr std::size_t no_limit = 256;

class Pack : public testing::Test {
protected:
    void SetUp() override { console.admit(); }

    // Stamps one message, and gives the entries that it makes.
    std::vector<Entry> order_next(StampingRoom room = {no_limit}) {
        const LogIndex before = node.log->delivered();
        const Draft draft = console.stamp(room).value();
        node.log->append(NodeId{1}, {.stamp = console.source.stamp, .kind = draft.kind, .body = draft.body});
        node.sync();
        std::vector<Entry> entries;
        for (LogIndex index = before + 1; index <= node.log->delivered(); ++index) {
            console.deliver(node.log->entry_store().read(index).value());
            entries.push_back(node.log->entry(index).value());
        }
        EXPECT_EQ(entries.size(), draft.commands);
        return entries;
    }

    void send_quickly() {
        for (int count = 0; count < 20; ++count) {
            console.submit(lasting("short"));
        }
        order_next();
    }

    ConsoleRig console{0, NodeId{1}};
    LogRig node;
};

TEST_F(Pack, EachCommandGetsItsOwnEntryIndexAndVerdict) {
    const Submission close{.payload = bytes_of("close"), .targets = {gate}, .if_quiet_since = 0};
    const std::vector<Ticket> tickets{console.submit(close), console.submit(lasting("plain")),
                                      console.submit(close),
                                      console.submit({.payload = bytes_of("keyed"), .retry_key = "k"})};
    const std::vector<Entry> entries = order_next();
    ASSERT_EQ(entries.size(), 4U);
    EXPECT_EQ(entries[1].payload, bytes_of("plain"));
    EXPECT_TRUE(entries[3].retry_tag);
    console.queue().on_accepted(console.now, console.source.stamp);
    for (std::size_t place = 0; place < tickets.size(); ++place) {
        EXPECT_EQ(console.state(tickets[place]), CommandState::accepted);
        EXPECT_EQ(console.progress(tickets[place]).index, place + 1);
    }
    EXPECT_EQ(console.progress(tickets[0]).verdict, Verdict::applies);
    EXPECT_EQ(console.progress(tickets[2]).verdict, Verdict::overridden);
}

TEST_F(Pack, NeverOutgrowsAFrameOrTheWindowOrChangesTheOrder) {
    for (const std::size_t bytes : {90, 90, 90, 1000, 1, 1, 1}) {
        console.submit(lasting(std::string(bytes, 'x')));
    }
    EXPECT_THAT(
        (std::vector{order_next().size(), order_next().size(), order_next().size(), order_next({2}).size()}),
        ElementsAre(2, 1, 1, 2));
}

TEST_F(Pack, ACommandWaitsForCompanyOnlyWhileShortOnesComeQuickly) {
    console.submit(lasting("first"));
    order_next();
    console.submit(lasting("second"));
    EXPECT_TRUE(console.queue().has_next());

    send_quickly();
    console.submit(lasting("next"));
    EXPECT_FALSE(console.queue().has_next());
    console.queue().on_timer(console.queue().next_deadline().value());
    EXPECT_TRUE(console.queue().has_next());
}

TEST_F(Pack, InABusyOrSleepingMeshOnlyAShortCommandMakesTheNextWait) {
    for (const StampingRoom room : {StampingRoom{.backlog = 100}, StampingRoom{.since_ordered = 1min}}) {
        for (const std::size_t bytes : {150, 20}) {
            console.submit(lasting(std::string(bytes, 'x')));
            order_next(room);
            EXPECT_EQ(console.queue().next_deadline().has_value(), bytes == 20);
        }
    }
}

TEST_F(Pack, AnUrgentOrLongCommandEndsTheWait) {
    for (const Submission& submission : {urgent("stop"), lasting(std::string(pack_bytes_max, 'x'))}) {
        send_quickly();
        console.submit(submission);
        EXPECT_TRUE(console.queue().has_next());
        order_next();
    }
}

TEST_F(Pack, AClientThatAwaitsEachAnswerNeverWaits) {
    send_quickly();
    console.queue().on_accepted(console.now, console.source.stamp);
    console.submit(lasting("next"));
    EXPECT_TRUE(console.queue().has_next());
}

TEST_F(Pack, APackThatIsCutShortIsASingleEmptyEntry) {
    Draft pack = pack_commands(std::vector<Draft>(3, {.body = bytes_of("close")}));
    pack.body.pop_back();
    node.log->append(NodeId{1}, {.stamp = 1, .kind = pack.kind, .body = pack.body});
    node.sync();
    EXPECT_EQ(node.log->delivered(), 1U);
    EXPECT_THAT(node.log->entry(1).value().payload, testing::IsEmpty());
}

}  // namespace
}  // namespace emberline
