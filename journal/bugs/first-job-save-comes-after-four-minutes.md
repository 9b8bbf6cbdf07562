# A job with supersteps of 45 s had no job save for four minutes

**Found by** independent testing of saves and resumes, by a model.

**How it showed.** The first came after 235 s. It now comes after 55 s.

**Cause.** A line that was named before a job save was due could not become one, and no other was named meanwhile.

**Fix.** A line that no pod has reached after 5 s becomes the job save once one is due. If that is getting late, the line is brought forward to the next
superstep.

**Cost.** Jobs with long supersteps take job saves as often as the manual says, which is more often than they did.

**Test.** `Root.TakesAJobSaveInTimeWhenSuperstepsHaveBecomeLong`.
