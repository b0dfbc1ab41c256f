#include "sim/zone_story.h"

namespace emberline {

namespace {

MeshOptions with_reports(MeshOptions options) {
    options.simulation.targets_report_done = true;
    return options;
}

}  // namespace

Scenario ZoneStory::two_zones(std::size_t units) {
    Scenario scenario = field(yard_of(units), 2);
    scenario.nodes.at(2).label = {node(3), "east-gate", {"north"}};
    scenario.nodes.at(3).label = {gate, "spare", {"south"}};
    scenario.nodes.at(4).label = {node(5), "", {"south"}};
    return scenario;
}

ZoneStory::ZoneStory(Scenario field, MeshOptions options)
    : scenario(std::move(field)), mesh(scenario, with_reports(std::move(options))) {}

void ZoneStory::SetUp() {
    warm_up(mesh);
    mesh.run_for(5s);
}

void ZoneStory::relabel(std::vector<UnitLabel> labels) {
    office.relabel(std::move(labels));
    carry_records();
}

void ZoneStory::carry_records() {
    ASSERT_TRUE(office.hand_to(other_console));
    ASSERT_TRUE(mesh.run_until([&] { return office.has_taken_effect(other_console); }, 60s));
    office.confirm();
    mesh.run_for(2s);
}

void ZoneStory::restart(NodeId unit) {
    mesh.crash(unit);
    mesh.boot(unit);
    mesh.run_for(30s);
}

void ZoneStory::restart_empty(NodeId unit) {
    mesh.crash(unit);
    mesh.act(ActionKind::wipe_disk, unit);
    mesh.boot(unit);
}

void ZoneStory::heal_after_restart_of(const std::vector<NodeId>& units) {
    std::ranges::for_each(units, [&](NodeId unit) { mesh.crash(unit); });
    std::ranges::for_each(units, [&](NodeId unit) { mesh.boot(unit); });
    mesh.heal();
    mesh.run_for(60s);
}

Mesh::Label ZoneStory::queue(Submission submission, NodeId sender) {
    submission.payload.push_back(++sent);
    submission.expiry.reset();
    return mesh.submit(sender, std::move(submission));
}

Mesh::Submitted ZoneStory::settle(Mesh::Label label) {
    const Mesh::Submitted& command = mesh.submitted().at(label);
    EXPECT_TRUE(mesh.run_until([&] { return command.refusal || command.accepted_at; }, 60s));
    mesh.run_for(5s);
    Mesh::Submitted latest = command;
    mesh.call(command.console, [&](Node& sender, Instant) {
        latest.progress = sender.command(command.progress.ticket).value_or(CommandReport{}).progress;
    });
    return latest;
}

std::optional<Entry> ZoneStory::entry_at(NodeId unit, LogIndex index) {
    std::optional<Entry> entry;
    mesh.call(unit, [&](Node& reader, Instant) { entry = reader.entry(index); });
    return entry;
}

std::vector<LogIndex> ZoneStory::naming(NodeId unit) {
    std::vector<LogIndex> found;
    const NodeStatus status = mesh.status(unit);
    for (LogIndex index = status.first_index; index <= status.delivered; ++index) {
        if (std::ranges::count(entry_at(unit, index).value().targets, unit) > 0) {
            found.push_back(index);
        }
    }
    return found;
}

std::vector<LogIndex> ZoneStory::binding(NodeId unit) {
    std::vector<LogIndex> found = naming(unit);
    std::erase_if(found, [&](LogIndex index) {
        const Entry entry = entry_at(unit, index).value();
        return entry.verdict != Verdict::applies || is_superseded_at(entry, unit);
    });
    return found;
}

std::optional<std::vector<LogIndex>> ZoneStory::listed_for(NodeId unit, std::uint64_t count, NodeId reader) {
    std::optional<std::vector<LogIndex>> listed;
    mesh.call(reader, [&](Node& at, Instant now) {
        EntrySearch search{{.unit = unit}, 1, at.status(now).delivered, count};
        ASSERT_EQ(at.advance(search), EntrySearch::Progress::finished);
        listed = search.has_doubt_within(count) ? std::nullopt : std::optional{search.found()};
    });
    return listed;
}

}  // namespace emberline
