#include "core/status/status_words.h"

#include <fmt/format.h>

#include <ranges>

#include "core/clock/pace.h"
#include "core/status/alarms.h"

namespace emberline {

namespace {

// A thousand times a usual sync, and more than a busy memory card takes.
constexpr std::chrono::seconds write_time_max{10};
// Two idle pulses: one may be late, while a silent console is dropped, and then slow to reach this node.
constexpr std::chrono::seconds evidence_age_max{100};
constexpr std::chrono::seconds silence_max{90};  // two hellos of a lone neighbour
// Many neighbours are not all lost by chance, so their silence tells sooner. This is the sum of it.
constexpr std::chrono::seconds summed_silence_max{600};
constexpr std::chrono::seconds silence_min{45};

PauseCause cause_of(Pause pause) {
    switch (pause) {
        case Pause::founding:
            return PauseCause::founding;
        case Pause::sources:
            return PauseCause::consoles;
        case Pause::voters:
            return PauseCause::voters;
        case Pause::changing_view:
            return PauseCause::view_change;
        default:
            return PauseCause::refilling;
    }
}

std::optional<PauseReport> find_own_fault(const NodeFacts& facts, const NodeStatus& status) {
    const Instant now = facts.now;
    const Troubles& troubles = facts.troubles;
    if (status.history.halted_by) {
        return {{PauseCause::halted, describe_halt(status), {}, now - troubles.halted_since.value_or(now)}};
    }
    if (const std::optional<Fork>& fork = facts.log.state().fork) {
        return {{PauseCause::halted, describe_fork(*fork), {}, now - troubles.halted_since.value_or(now)}};
    }
    if (troubles.disk) {
        return {{PauseCause::disk_failing, describe_disk(*troubles.disk), {}, now - troubles.disk->since}};
    }
    if (const Duration lasted = now - troubles.writing_since.value_or(now); lasted >= write_time_max) {
        return {{PauseCause::disk_failing, "The disk has not finished its last write.", {}, lasted}};
    }
    return std::nullopt;
}

bool is_whole_mesh(NodeId self, const OrderStatus& order) {
    return order.voters == std::vector{self} && order.sources.size() <= 1;
}

bool lacks_recent_evidence(const NodeFacts& facts) {
    return facts.now - facts.health.evidence.value_or(facts.troubles.booted) > evidence_age_max;
}

std::optional<PauseReport> find_cut(const NodeFacts& facts) {
    if (is_whole_mesh(facts.config.id, facts.order)) {
        return std::nullopt;
    }
    const auto cut = [](std::string reason, Duration lasted) {
        return PauseReport{PauseCause::cut_off, std::move(reason), {}, lasted};
    };
    const Duration silence = facts.now - facts.touch.last_heard.value_or(facts.troubles.booted);
    const Duration out_of_touch = facts.now - facts.health.contact_good_at;
    switch (facts.health.contact) {
        case Contact::Finding::cut_off:
            return cut("This console is cut off: no other node answers it.", out_of_touch);
        case Contact::Finding::unheard:
            return cut("This console is not heard: it hears other nodes, and none answers it.", out_of_touch);
        case Contact::Finding::islanded:
            return cut(
                "This console is cut off: only a few of its neighbours still answer, and the mesh does not.",
                out_of_touch);
        case Contact::Finding::good:
            break;
    }
    const bool has_lost_many =
        silence > silence_min && silence * static_cast<Duration::rep>(facts.touch.peers) > summed_silence_max;
    if (facts.touch.peers == 0 || has_lost_many || (silence > silence_max && lacks_recent_evidence(facts))) {
        return cut("This node is cut off: it hears no other node.", silence);
    }
    return std::nullopt;
}

// A node with an empty folder cannot tell a new mesh from an old one that it has not heard yet.
PauseReport describe_founding(const NodeFacts& facts) {
    OrderStatus order = facts.order;
    const bool awaits_itself = std::erase(order.waiting_for, facts.config.id) > 0;
    PauseReport pause{PauseCause::founding, describe_pause(order), order.waiting_for,
                      facts.now - facts.troubles.booted};
    const bool inherits = facts.config.inheritance.entries > 0;
    if (inherits && awaits_itself && !facts.log.is_whole()) {
        pause.reason =
            "This founder cannot vote without the log that the mesh inherits. Stop it, and give it that log: "
            "emberline log import inherited-log.jsonl";
    } else if (!inherits && facts.touch.peers == 0 && !order.waiting_for.empty()) {
        pause.reason = fmt::format(
            "This node hears no other node, so it cannot tell whether the mesh runs. Bring it in range of "
            "one "
            "that is switched on. Founders not heard from: {}.",
            fmt::join(order.waiting_for | std::views::transform(fmt::underlying<NodeId>), ", "));
    } else if (!inherits) {
        pause.reason +=
            " Switch them on, or bring this node in range. Only if the mesh has never run and they are lost, "
            "found it again: emberline provision ROSTER.csv --out NEW_FOLDER --not-founders ID,ID";
    } else {
        pause.reason +=
            " Switch them on, and give each the log that the mesh inherits: emberline log import "
            "inherited-log.jsonl";
    }
    return pause;
}

// What is left to say once nothing is known to be wrong.
std::optional<PauseReport> find_doubt(const NodeFacts& facts) {
    const HealthReport& health = facts.health;
    if (health.applicant_since) {
        return {{PauseCause::not_admitted,
                 "This console is not admitted yet, so its commands wait, and may expire.",
                 {},
                 facts.now - *health.applicant_since}};
    }
    if (!health.caught_up) {
        return {{PauseCause::catching_up,
                 "This node has not caught up since it started, so its log may end too soon.",
                 {},
                 facts.now - facts.troubles.booted}};
    }
    if (lacks_recent_evidence(facts)) {
        return {{PauseCause::no_evidence,
                 "This node hears its neighbours, but not the order: they are cut off together, or the order "
                 "has stopped.",
                 {},
                 facts.now - health.evidence.value_or(facts.troubles.booted)}};
    }
    return std::nullopt;
}

// Of several causes, the one to mend first.
std::optional<PauseReport> find_pause(const NodeFacts& facts, const NodeStatus& status) {
    const Instant now = facts.now;
    const OrderStatus& order = facts.order;
    if (std::optional<PauseReport> fault = find_own_fault(facts, status)) {
        return fault;
    }
    if (status.revocation.is_revoked && facts.config.role == Role::console) {
        return {{PauseCause::not_admitted,
                 status.revocation.is_disowned
                     ? "This console's bundle does not count, so it takes no commands."
                     : "This console has been revoked, and takes no commands.",
                 {},
                 status.revocation.revoked_for}};
    }
    if (status.history.awaits_checkpoint) {
        return {{PauseCause::catching_up,
                 fmt::format(
                     "This node has followed history {:04x}, and is asking its neighbours where that stands.",
                     short_name(status.history.own.name)),
                 {},
                 now - order.paused_since.value_or(now)}};
    }
    if (order.pause == Pause::founding) {
        return describe_founding(facts);
    }
    if (std::optional<PauseReport> cut = find_cut(facts)) {
        return cut;
    }
    if (order.pause != Pause::none) {
        const bool blames = order.waiting_for.size() > order.voters_wiped.size();
        return {{cause_of(order.pause),
                 describe_pause(order) +
                     (blames ? " They are off, cut off from this node, or still fetching commands." : ""),
                 order.waiting_for, now - order.paused_since.value_or(now)}};
    }
    if (status.entries_missing > 0) {
        return {
            {PauseCause::refilling,
             fmt::format("This node is refilling its log from its neighbours: {} entries fetched, {} to go.",
                         status.entries_refilled, status.entries_missing),
             {},
             now - facts.troubles.gap_since.value_or(now)}};
    }
    return find_doubt(facts);
}

auto whole_seconds(Duration time) {
    return std::chrono::floor<std::chrono::seconds>(time).count();
}

std::string summarise(const NodeStatus& status) {
    std::string words;
    if (status.signing_off) {
        words = status.source || status.queued + status.pending > 0
                    ? "This console is signing off. "
                    : "This console has signed off, and takes no commands. ";
    }
    const std::string evidence =
        status.evidence_age
            ? fmt::format("The order was last seen working {} s ago", whole_seconds(*status.evidence_age))
            : "The order has not been seen working since this node started";
    if (status.pause && status.pause->cause == PauseCause::founding) {
        return words +
               fmt::format("Paused for {} s. {}", whole_seconds(status.pause->lasted), status.pause->reason);
    }
    if (status.pause) {
        return words + fmt::format("Paused for {} s. {} {}.", whole_seconds(status.pause->lasted),
                                   status.pause->reason, evidence);
    }
    // An idle mesh sounds the same as a cut, so nothing is known of the time since.
    words += fmt::format("Delivering as of {} s ago, through index {}. The order was last seen working then",
                         whole_seconds(status.evidence_age.value_or(Duration{})), status.delivered);
    if (status.voters_to_spare < 0) {
        return words + ", but too few voters remain for a quorum.";
    }
    return words + fmt::format(". It had {} of its {} voters to spare {} s ago.", status.voters_to_spare,
                               status.voters.size(), whole_seconds(status.voters_age.value_or(Duration{})));
}

}  // namespace

void describe_node(const NodeFacts& facts, NodeStatus& status) {
    const Log& log = facts.log;
    const OrderStatus& order = facts.order;
    status.first_index = log.readable().first;
    status.is_late_start = log.first_index() > 1;
    status.delivered = log.readable().last;
    status.halted = log.is_halted() || status.history.halted_by;
    status.tip = log.tip();
    // The mesh may have given a copy's end up.
    status.newest_index = facts.health.caught_up ? status.tip.index : log.filler().newest_known();
    status.entries_missing = log.state().gaps.entries();
    status.entries_refilled = log.filler().entries_refilled();

    status.view_name = order.view_name;
    status.view = order.view;
    status.voter = order.voter && !status.history.halted_by;
    status.source = order.admission == SourceState::admitted || order.admission == SourceState::signing_off;
    status.voters = order.voters;
    status.voters_missing = order.voters_lost;
    status.voters_to_spare = order.voters_to_spare;
    status.vote_needed = order.is_vote_needed;
    status.go_on_serial = order.go_on_serial;
    status.sources = order.sources;

    if (facts.health.evidence) {
        status.evidence_age = Pace{facts.config.radio}.real(facts.now - *facts.health.evidence);
    }
    if (order.voters_lived && facts.health.evidence) {
        status.voters_age = Pace{facts.config.radio}.real(facts.now - *order.voters_lived);
    }
    // A card that takes no writes keeps the newer entries from its applications.
    status.caught_up =
        facts.health.caught_up && (!facts.troubles.disk || status.tip.index <= status.delivered);
    status.twins = facts.health.twins;
    status.cut_off = find_cut(facts).has_value();
    status.pause = find_pause(facts, status);
    if (status.pause) {
        status.pause->lasted =
            std::max(Pace{facts.config.radio}.real(status.pause->lasted), facts.paused_for);
    }
    status.disk_failing =
        facts.troubles.disk || (status.pause && status.pause->cause == PauseCause::disk_failing);
    status.alarms = find_alarms(facts, status);
    status.summary = summarise(status);
    // Those words are about the order. A reader takes this field for the age of the log that it is given.
    const std::optional<Instant> evidence = facts.health.log_evidence;
    status.evidence_age =
        evidence ? std::optional{Pace{facts.config.radio}.real(facts.now - *evidence)} : std::nullopt;
    if (facts.troubles.air.is_busy(facts.now)) {
        status.summary += fmt::format(" {}", busy_channel);
    }
}

}  // namespace emberline
