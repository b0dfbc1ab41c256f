#include <gtest/gtest.h>

#include "core/entry/command_pack.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

SkippedMessage message(unsigned console, Stamp stamp, const std::vector<std::string>& payloads) {
    std::vector<Draft> commands;
    commands.reserve(payloads.size());
    for (const std::string& payload : payloads) {
        commands.push_back(seal({.payload = bytes_of(payload)}));
    }
    Draft draft = pack_commands(commands);
    return {static_cast<NodeId>(console),
            {.stamp = stamp, .kind = draft.kind, .body = std::move(draft.body)}};
}

// Six entries: a lone command, a pack of three, and two with one stamp.
std::vector<SkippedMessage> history() {
    return {message(2, 10, {"a"}), message(1, 20, {"b", "b", "c"}), message(1, 30, {"d"}),
            message(2, 30, {"e"})};
}

void live_through(LogRig& rig, const std::vector<SkippedMessage>& messages) {
    for (const SkippedMessage& one : messages) {
        rig.log->append(one.console, one.message);
    }
    rig.sync();
}

TEST(LogRebuild, GoesOnFromWhereverTheRefillStoppedEvenInsideAPack) {
    LogRig mesh;
    live_through(mesh, history());
    for (LogIndex refilled = 0; refilled < 6; ++refilled) {
        LogRig node;
        node.log->jump_to(mesh.log->tip());
        for (LogIndex index = 1; index <= refilled; ++index) {
            node.fetch(index, mesh);
        }
        node.log->rebuild(history());
        node.sync();
        EXPECT_EQ(node.delivered(), mesh.delivered()) << refilled;
    }
}

TEST(LogRebuild, FillsOneGapAtATime) {
    const std::vector<SkippedMessage> messages = history();
    LogRig mesh;
    LogRig node;
    live_through(mesh, {messages[0]});
    node.log->jump_to(mesh.log->tip());
    live_through(node, {messages[1]});
    live_through(mesh, {messages[1], messages[2], messages[3]});
    node.log->jump_to(mesh.log->tip());

    node.log->rebuild(messages);
    EXPECT_EQ(node.log->first_missing(), 5U);
    node.log->rebuild(messages);
    node.sync();
    EXPECT_EQ(node.delivered(), mesh.delivered());
}

TEST(LogRebuild, TakesNothingThatDoesNotLeadToTheHashAtTheGapsEnd) {
    LogRig mesh;
    live_through(mesh, history());
    LogRig node;
    node.log->jump_to(mesh.log->tip());

    std::vector<SkippedMessage> too_few = history();
    too_few.pop_back();
    std::vector<SkippedMessage> altered = history();
    altered.back() = message(2, 30, {"f"});
    std::vector<SkippedMessage> with_a_void_one = history();
    with_a_void_one.insert(with_a_void_one.begin() + 2, message(3, 25, {"void"}));
    for (const std::vector<SkippedMessage>& wrong : {too_few, altered, altered, with_a_void_one}) {
        node.log->rebuild(wrong);
        EXPECT_EQ(node.log->first_missing(), 1U);
    }
}

TEST(LogRebuild, IgnoresTheStampsOfAnInheritedLog) {
    LogRig predecessor;
    predecessor.grow_to(100);
    const NodeConfig heir{
        .id = NodeId{7}, .mesh = MeshId{1}, .inheritance = {100, predecessor.log->tip().hash}};
    LogRig mesh{heir};
    LogRig node{heir};
    mesh.refill(predecessor);
    node.refill(predecessor);
    live_through(mesh, history());
    node.log->jump_to(mesh.log->tip());

    EXPECT_EQ(node.log->stamp_before(101), 0);
    node.log->rebuild(history());
    EXPECT_TRUE(node.log->is_whole());
}

}  // namespace
}  // namespace emberline
