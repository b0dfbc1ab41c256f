#pragma once

#include "core/disk/write_queue.h"
#include "core/entry/entry.h"
#include "core/replica/log/log_records.h"

namespace emberline {

// Up to release 2.0.0 a unit changed its zones when somebody carried a bundle to it, and only its own disk
// says when. This reads that record, so that the entries before the log's first word on the unit keep their
// targets.
//
// Where the record has no date, or there is none, an entry that the unit may have joined too late for names
// it with the verdict `unknown`.
class CarriedZones {
public:
    // Nothing if the unit has no such past, as in any mesh that was founded since.
    static std::optional<CarriedZones> open(const NodeConfig& config, const Recovered& recovered,
                                            const LogState& log, WriteQueue& writes);

    [[nodiscard]] bool covers(const Entry& entry) const;
    // Of an entry that names this unit: `applies` unless a change of its zones says otherwise.
    [[nodiscard]] Verdict verdict_on(const Entry& entry) const;
    [[nodiscard]] std::vector<std::string> zones() const;

private:
    static constexpr auto never = static_cast<Stamp>(LogIndex{1} << 53U);

    struct Spell : ZoneSpell {
        Stamp from = 0;       // at the earliest
        Stamp sure_from = 0;  // at the latest

        [[nodiscard]] bool spans(const Entry& entry) const;
        bool operator==(const Spell&) const = default;
    };

    [[nodiscard]] bool load(NodeId self, ByteView record);
    void follow(const UnitLabel& label, LogIndex delivered, LogIndex newest);
    void save(WriteQueue& writes) const;

    std::vector<Spell> spells_;
};

}  // namespace emberline
