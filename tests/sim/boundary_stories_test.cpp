// Whatever a node loses at a boundary, each of its answers stays the same or becomes "unknown".
#include <fmt/format.h>

#include "core/replica/log/log_records.h"
#include "core/service/console/command_record.h"
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr NodeId gate = node(12);

class BoundaryYard {
public:
    explicit BoundaryYard(std::uint64_t seed = 1) : mesh(with_seed(seed)) {
        warm_up(mesh);
        mesh.run_for(5s);
    }

    CommandUpdate progress_of(NodeId console, Ticket ticket) {
        CommandUpdate progress;
        mesh.call(console, [&](Node& at, Instant) { progress = at.command(ticket).value().progress; });
        return progress;
    }

    CommandUpdate send(NodeId console, const Submission& submission) {
        const Mesh::Label label = mesh.submit(console, submission);
        mesh.run_for(8s);
        EXPECT_EQ(mesh.submitted().at(label).refusal, std::nullopt);
        std::vector<CommandReport> reports;
        mesh.call(console, [&](Node& at, Instant) { reports = at.commands(100); });
        std::erase_if(reports,
                      [&](const auto& report) { return report.submission.payload != submission.payload; });
        return reports.at(0).progress;
    }

    CommandUpdate close() {
        return send(node(1), {.payload = {'c', ++sent_}, .expiry = std::nullopt, .targets = {gate}});
    }

    Verdict verdict_at(NodeId reader, LogIndex index) {
        Verdict verdict = Verdict::unknown;
        mesh.call(reader, [&](Node& at, Instant now) {
            service::Reading reading =
                index < at.first_index() ? service::NotYet::missing : at.read(now, index);
            if (auto* const delivery = std::get_if<service::Delivery>(&reading)) {
                verdict = std::move(*delivery).settle().verdict;
            }
        });
        return verdict;
    }

    void start_late(NodeId unit) {
        mesh.crash(unit);
        mesh.act(ActionKind::wipe_disk, unit);
        mesh.run_for(2min);  // so that the entries are history
        mesh.boot(unit);
        mesh.call(unit, [](Node& late, Instant now) { late.start_at_present(now); });
    }

    void cut_power(Duration length) {
        std::ranges::for_each(mesh.nodes(), [&](NodeId unit) { mesh.crash(unit); });
        mesh.run_for(length);
        std::ranges::for_each(mesh.nodes(), [&](NodeId unit) { mesh.boot(unit); });
    }

    void cross_boundary(NodeId unit, std::uint64_t kind) {
        if (kind == 0) {
            start_late(unit);
        } else if (kind == 1) {
            cut_power(1min);
        } else {
            mesh.crash(unit);
            mesh.host(unit).disk().folder.damaged = kind == 2;
            if (kind == 3) {
                mesh.act(ActionKind::wipe_disk, unit);
            }
            mesh.boot(unit);
        }
        mesh.run_for(2min);
    }

    Mesh mesh;

private:
    static Scenario with_seed(std::uint64_t seed) {
        Scenario scenario = field(yard_of(12), 2);
        scenario.seed = seed;
        return scenario;
    }

    std::uint8_t sent_ = 0;
};

Submission drawn_command(Random& random, std::uint8_t number) {
    Submission command{.payload = Bytes(random.chance(0.5) ? 200 : 5, '.'),
                       .retry_key = fmt::format("00000000-0000-0000-0000-{:012}", number),
                       .expiry = std::nullopt};
    command.payload.back() = number;
    command.first_try = true;
    if (random.chance(0.8)) {
        command.targets = {gate};
        command.urgent = random.chance(0.2);
        command.if_quiet_since = random.chance(0.3) ? std::optional{random.below(number + 1U)} : std::nullopt;
    }
    return command;
}

TEST(Boundary, EveryVerdictAndEveryRetrysAnswerStaysOrBecomesUnknown) {
    constexpr std::array readers{node(1), node(2), gate};
    constexpr std::uint64_t kinds = 5;
    for (std::uint64_t seed = 0; seed < kinds * readers.size(); ++seed) {
        SCOPED_TRACE(seed);
        Random random{Seed{seed}};
        BoundaryYard yard{seed};
        const auto any_console = [&] { return node(1 + random.below(2)); };
        std::map<LogIndex, Submission> given;
        std::map<std::pair<NodeId, LogIndex>, Verdict> verdicts;
        for (std::uint8_t number = 0; number < 6; ++number) {
            const Submission command = drawn_command(random, number);
            const LogIndex index = yard.send(any_console(), command).index.value();
            given[index] = command;
            for (const NodeId reader : readers) {
                verdicts[{reader, index}] = yard.verdict_at(reader, index);
            }
        }
        const NodeId crossed = readers.at(seed / kinds);
        yard.cross_boundary(crossed, seed % kinds);
        const auto may_not_know = [&](NodeId unit) { return unit == crossed && seed % kinds == 0; };
        for (auto [index, retry] : given) {
            retry.first_try = false;
            const NodeId console = any_console();
            const CommandUpdate answer = yard.send(console, retry);
            const bool is_unknown =
                answer.may_be_repeat || answer.verdict == Verdict::unknown || !answer.index;
            EXPECT_TRUE(answer.index == index || (may_not_know(console) && is_unknown)) << index;
        }
        for (const NodeId reader : readers) {
            for (LogIndex index = 1; index <= yard.mesh.status(reader).delivered; ++index) {
                const Verdict verdict = yard.verdict_at(reader, index);
                const Verdict before = verdicts.try_emplace({reader, index}, Verdict::repeat).first->second;
                EXPECT_TRUE(verdict == before || (may_not_know(reader) && verdict == Verdict::unknown))
                    << index;
            }
        }
    }
}

TEST(FormerLateStart, TakesItsBoundFromTheSavedCommitPoint) {
    BoundaryYard yard;
    Mesh& mesh = yard.mesh;
    yard.close();
    yard.start_late(gate);
    mesh.run_for(1min);
    ASSERT_EQ(mesh.status(gate).first_index, 2U);
    mesh.crash(gate);
    Records& records = mesh.host(gate).disk().folder.records;
    LogState state = decode_log_records(mesh.host(gate).config(), records).value().state;
    state.base_bound.reset();  // as release 2.0.0 saved it
    records[log_state_key] = encode_log_state(state);
    mesh.boot(gate);
    mesh.run_for(1min);
    EXPECT_EQ(yard.verdict_at(gate, yard.close().index.value()), Verdict::applies);
}

TEST(Boundary, AFullCardLetsTheLogsEvidenceGrowOld) {
    BoundaryYard yard;
    yard.close();
    yard.mesh.act(ActionKind::fill_disk, gate);
    for (int count = 0; count < 4; ++count) {
        yard.close();
    }
    EXPECT_GE(yard.mesh.status(gate).evidence_age.value(), 28s);
    yard.mesh.act(ActionKind::free_disk, gate);
    yard.mesh.run_for(1min);
    yard.close();
    EXPECT_LE(yard.mesh.status(gate).evidence_age.value(), 10s);
}

TEST(Boundary, APowerCutMakesNoStateYoung) {
    BoundaryYard yard;
    const LogIndex index = yard.close().index.value();
    yard.mesh.crash(node(1));  // so that the receipt is flooded, and kept
    yard.mesh.call(gate, [&](Node& at, Instant now) {
        at.report_state({.text = "closed"});
        at.report_outcome(now, index, Outcome::done);
    });
    yard.mesh.run_for(1min);
    yard.mesh.boot(node(1));
    yard.mesh.run_for(1min);
    yard.cut_power(1h);
    yard.mesh.run_for(1min);
    yard.mesh.call(node(1), [&](Node& at, Instant now) {
        const UnitStatus row = at.unit(now, gate);
        EXPECT_EQ(row.state.text, "closed");
        EXPECT_GE(row.state_age.value_or(1h), 1h);
    });
}

TEST(Boundary, ADamagedConsoleTakesNoOtherEntrysReceipt) {
    BoundaryYard yard;
    Mesh& mesh = yard.mesh;
    const Ticket kept = yard.close().ticket;
    const Ticket lost = kept + 1;
    mesh.crash(node(1));
    SimulatedFolder& folder = mesh.host(node(1)).disk().folder;
    CommandRecord record = decode_command(folder.records.at(command_key(kept))).value();
    record.progress.ticket = lost;
    ++record.sequence;
    --record.id.value().stamp;  // as if another history had put another entry at its index
    folder.records[command_key(lost)] = encode_command(record);
    folder.damaged = true;
    mesh.call(gate, [&](Node& at, Instant now) { at.report_outcome(now, 1, Outcome::done); });
    mesh.boot(node(1));
    ASSERT_TRUE(mesh.run_until([&] { return is_confirmed(yard.progress_of(node(1), kept)); }, 3min));
    EXPECT_FALSE(is_confirmed(yard.progress_of(node(1), lost)));
}

}  // namespace
}  // namespace emberline
