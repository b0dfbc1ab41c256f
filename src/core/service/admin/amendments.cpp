#include "core/service/admin/amendments.h"

#include "core/base/short_text.h"
#include "core/entry/label_codec.h"

namespace emberline {

namespace {

UnitRecord record_after(ByteView previous, const LabelChange& change) {
    UnitRecord record{.number = 1, .salt = change.salt, .restates = change.restates};
    if (!previous.empty()) {
        record.number = read_order_as<UnitRecord>(previous).value().number + 1;
        record.previous = name_of_admin_record(previous);
    }
    return record;
}

}  // namespace

std::vector<Bytes> sign_amendments(const RosterLog& roster, const LabelChange& change, ByteView previous,
                                   const SigningKey& authority) {
    std::vector<Bytes> records;
    UnitRecord record = record_after(previous, change);
    for (const UnitLabel& wanted : change.labels) {
        const UnitLabel old = roster.directory().label_of(wanted.id);
        const Amendment amendment{
            as_recorded(wanted), !old.name.empty() && plain_name(old.name) != plain_name(wanted.name),
            change.restates || change.bundles_disagree ? std::nullopt : roster.founding_zones(wanted.id)};
        if (!change.restates && !change.unlisted.contains(wanted.id) && amendment.label == as_recorded(old) &&
            !roster.is_being_amended(wanted.id)) {
            continue;
        }
        record.amended.push_back(amendment);
        if (!fits_a_command(record)) {
            record.amended.pop_back();
            record.continues = true;
            record = record_after(records.emplace_back(sign_admin_record(authority, record)), change);
            record.amended = {amendment};
        }
    }
    if (!record.amended.empty()) {
        records.push_back(sign_admin_record(authority, record));
    }
    return records;
}

}  // namespace emberline
