#include "core/replica/order_status.h"

#include <fmt/format.h>

namespace emberline {

namespace {
std::string list(const std::vector<NodeId>& nodes) {
    std::string text;
    for (const NodeId node : nodes) {
        text += fmt::format("{}{}", text.empty() ? "" : ", ", static_cast<unsigned>(node));
    }
    return text.empty() ? "none" : text;
}
}  // namespace

std::string describe_pause(const OrderStatus& status) {
    const std::string nodes = list(status.waiting_for);
    const auto unheard = [&](std::string_view label, std::string_view otherwise) {
        return status.waiting_for.empty() ? fmt::format("All have answered. {}", otherwise)
                                          : fmt::format("{}: {}.", label, nodes);
    };
    switch (status.pause) {
        case Pause::none:
            break;
        case Pause::founding:
            return "This node has not heard of a running mesh. " +
                   unheard("Founders not heard from",
                           "If this lasts, too many were wiped, or some still lack commands.");
        case Pause::catching_up:
            return "This node lacks commands that others have, and is asking for them. If none come, no unit "
                   "in reach has them: switch on every unit that can be. If those are lost, only a successor "
                   "mesh can go on.";
        case Pause::sources:
            return fmt::format("Waiting for the clocks of consoles: {}.", nodes);
        case Pause::voters:
            return fmt::format("Waiting for a majority of voters. Not confirmed by: {}.", nodes) +
                   (status.voters_wiped.empty()
                        ? ""
                        : fmt::format(" Of these, {} run without their history.", list(status.voters_wiped)));
        case Pause::changing_view:
            return "The voters are deciding whom to go on with. " +
                   unheard("Not heard from", "After a power cut they wait up to a minute for the consoles.");
    }
    return {};
}

std::string describe(Alarm alarm) {
    switch (alarm) {
        case Alarm::second_copy:
            return "Another copy of this console is live. This one waits until that one is switched off.";
        case Alarm::no_free_source_index:
            return fmt::format("{} consoles are admitted already. This one waits until one signs off.",
                               consoles_max);
        case Alarm::records_damaged:
            return "Saved ordering records were damaged. This node has rejoined as if it had been wiped.";
        case Alarm::views_conflict:
            return "Two different views were decided, because disks lost what they had saved. Logs may "
                   "differ: "
                   "compare them, and empty the data folders on the wrong side.";
    }
    return {};
}

}  // namespace emberline
