#include "cli/bridge/cot_event.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "cli/operate/unit_words.h"
#include "daemon/logbook/entry_record.h"
#include "table/text.h"

namespace emberline {
namespace {

using nlohmann::json;

// XML has no place for control characters, nor for the last two here, even as references.
std::string escaped(std::string_view text) {
    std::string safe = printable(text);
    for (const auto& [raw, written] : {std::pair{"&", "&amp;"},
                                       {"<", "&lt;"},
                                       {">", "&gt;"},
                                       {"\"", "&quot;"},
                                       {"\ufffe", "\ufffd"},
                                       {"\uffff", "\ufffd"}}) {
        boost::replace_all(safe, raw, written);
    }
    return safe;
}

// A map shows only this until the unit is tapped, so it never has a state that cannot be relied on.
std::string label_of(const json& unit) {
    const std::string name =
        unit.at("name").is_null() ? "node " + unit.at("node").dump() : text_in(unit.at("name"));
    if (unit.at("heard") != true) {
        return name + (unit.at("heard") == false ? ": SILENT" : ": unknown");
    }
    if (is_in_trouble(unit)) {
        const bool shows_where = unit.at("condition") == "astray";
        return name + ": " + condition_words(unit, false) + (shows_where ? ", " + state_words(unit) : "");
    }
    const bool is_unconfirmed = std::ranges::any_of(unit.at("by_topic"), [](const json& topic) {
        const json& wanted = topic.at("wanted");
        return topic.at("condition") == "unchecked" ||
               (wanted.is_null() ? topic.at("wanted_known") == false
                                 : wanted.at("receipt") != "done" && topic.at("condition") != "well");
    });
    if (unit.at("state").is_null()) {
        return is_unconfirmed ? name + ": UNCONFIRMED" : name;
    }
    return name + (is_unconfirmed ? ": UNCONFIRMED, was " : ": ") + state_words(unit);
}

std::string remarks_on(const json& unit) {
    std::string words = fmt::format("Node {}. Heard: {}.", unit.at("node").dump(), heard_words(unit));
    for (const auto& [heading, text] : {std::pair{"Kind", text_in(unit.at("kind"))},
                                        {"Battery", battery_words(unit)},
                                        {"State", state_words(unit)},
                                        {"Last command", command_words(unit)}}) {
        words += text.empty() ? "" : fmt::format(" {}: {}.", heading, text);
    }
    return words;
}

std::string time_text(std::chrono::system_clock::time_point time) {
    return utc_text(std::chrono::floor<DayTime::duration>(time));
}

}  // namespace

// The type is friendly equipment on the ground, and "m-c" says that the place was configured. TAK takes
// 9999999 for unknown. There is no XML declaration: some servers drop events if one read brings several.
std::string cot_event(const std::string& mesh, const json& unit, CotSpan span) {
    const json& battery = unit.at("battery");
    return fmt::format(
        R"(<event version="2.0" uid="emberline.{0}.{1}" type="a-f-G-E" how="m-c" time="{2}" start="{2}" )"
        R"(stale="{3}"><point lat="{4:.7f}" lon="{5:.7f}" hae="9999999" ce="9999999" le="9999999"/>)"
        R"(<detail><contact callsign="{6}"/>{7}<remarks>{8}</remarks></detail></event>)",
        escaped(mesh), unit.at("node").dump(), time_text(span.start), time_text(span.start + span.length),
        unit.at("latitude").get<double>(), unit.at("longitude").get<double>(), escaped(label_of(unit)),
        battery.is_null() || unit.at("heard") != true
            ? ""
            : fmt::format(R"(<status battery="{}"/>)", battery.get<int>()),
        escaped(remarks_on(unit)));
}

}  // namespace emberline
