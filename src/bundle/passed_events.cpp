#include "bundle/passed_events.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "bundle/handover.h"
#include "bundle/mesh_document.h"
#include "core/base/require.h"
#include "core/service/event/saved_events.h"
#include "store/seal_file.h"

namespace emberline {
namespace {

constexpr const char* events_file = "passed-events.json";

// Null unless the folder has some from the bundle's predecessor.
nlohmann::json passed_to(const std::filesystem::path& folder, const Bundle& bundle) {
    nlohmann::json passed;
    if (bundle.predecessor && exists(folder / events_file)) {
        read_document(folder / events_file, [&](const nlohmann::json& document) {
            std::ignore = document.at("events").get<std::map<EventId, std::string>>();
            passed = document.at("from").get<MeshId>() == bundle.predecessor ? document : passed;
        });
    }
    return passed;
}

}  // namespace

std::vector<std::string> pass_events(const std::vector<std::filesystem::path>& folders,
                                     const std::filesystem::path& folder, const Bundle& next, bool is_again) {
    const nlohmann::json before = passed_to(folder, next);
    if (is_again && !before.is_null()) {
        return {};
    }
    auto events = before.is_null() ? std::map<EventId, std::string>{}
                                   : before.at("events").get<std::map<EventId, std::string>>();
    for (const std::filesystem::path& data : folders) {
        if (const std::optional<Seal> seal = read_seal_copy(data); seal && seal->mesh == next.predecessor) {
            WriteQueue never_saved;
            const SavedEvents waiting{
                own_events_prefix, Store{data, seal->mesh, seal->node}.recover().records, never_saved, {}};
            for (const SavedEvents::Item& item : waiting.items() | std::views::values) {
                events[item.event.id] = item.event.text;
            }
        }
    }
    if (!events.empty()) {
        const Handover handover{folder, folder / ".."};
        write_document(folder / events_file, {{"from", next.predecessor.value()}, {"events", events}});
        handover.finish();
    }
    const auto texts = events | std::views::values;
    return {texts.begin(), texts.end()};
}

// If it is interrupted, it takes them again. Consoles know an event by its id.
void take_passed_events(const std::filesystem::path& folder, const Bundle& bundle, Store& store) {
    nlohmann::json passed = passed_to(folder, bundle);
    if (passed.is_null() || passed["taken_in"] == nlohmann::json(bundle.config.mesh)) {
        return;
    }
    WriteQueue writes;
    SavedEvents own{own_events_prefix, store.recover().records, writes, {}};
    for (const auto& [id, text] : passed.at("events").get<std::map<EventId, std::string>>()) {
        require_event_text(text);
        if (const UnitEvent event{bundle.config.id, id, text}; own.find(event) == own.items().end()) {
            own.add({}, event);
        }
    }
    store.write(writes.take_batch().value_or(WriteBatch{}));
    passed["taken_in"] = bundle.config.mesh;
    write_document(folder / events_file, passed);
}

}  // namespace emberline
