#include "core/service/read/shared_past.h"

#include "core/disk/records.h"
#include "core/replica/log/stored_entry.h"

namespace emberline {
namespace {
constexpr const char* record_key = "read/shared-past";
}  // namespace

SharedPast::SharedPast(const Records& records, WriteQueue& writes)
    : writes_(writes), end_(number_at(records, record_key, log_index_max)) {}

void SharedPast::on_go_on(LogIndex delivered) {
    if (!end_) {
        end_ = delivered;
        writes_.put(record_key, number_record(*end_));
    }
}

}  // namespace emberline
